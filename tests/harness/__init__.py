"""Runs fstore as real processes on loopback, for the integration and fault tests."""
