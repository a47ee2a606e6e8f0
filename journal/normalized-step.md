# The normalized step of rule version 8

The step flattens the mean update and scales each tensor to the mean of the bounded updates' norms. It reaches every equilibrium
about five times sooner than rule version 7, and that includes those which attackers hold: whole banks that run `broad_backdoor`
cost 10 points after 400 s on small data, where rule version 7 had lost under 5 by then.
