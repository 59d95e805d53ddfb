"""Holds a running cluster to its documented promises, from the outside."""
