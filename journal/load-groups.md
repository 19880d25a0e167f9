# Load groups
