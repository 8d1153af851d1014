"""Hundreds of small nodes on one machine, and what each step of their life costs."""
