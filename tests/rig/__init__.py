"""What every Python suite and benchmark needs to start a cluster."""
