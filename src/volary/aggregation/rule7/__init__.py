"""The default rule at rule version 7, which audits and upgrades still need. Its bytes never change."""
