"""The campaign on many hosts, in independent phases. docs/benchmarks.md describes them."""
