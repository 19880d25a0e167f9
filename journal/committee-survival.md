# The survival of the committee
