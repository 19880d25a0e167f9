"""Set-ups and checks that several scripts share."""
