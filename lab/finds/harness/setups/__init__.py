"""Each file pairs a cluster of one size and heap with the application or load that it watches."""
