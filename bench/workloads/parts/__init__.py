"""What the workloads beside this folder share."""
