"""The source of benchmarks/fleet. It uses only the standard library, because hosts may have no registry."""
