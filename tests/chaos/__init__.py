"""Real processes under load and faults, and a checker that holds their record to the promises."""
