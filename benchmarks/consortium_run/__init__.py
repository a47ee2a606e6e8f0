"""One training run on separate machines: real trainers behind shaped links, and one machine per replica."""
