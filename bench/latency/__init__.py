"""The parts of bench/mirror."""
