"""A regular package, since the wheel of Opacus installs one of this name, which would hide a namespace package."""
