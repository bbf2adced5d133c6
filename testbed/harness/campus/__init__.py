"""A heronfs workload whose hosts are spread over many machines."""
