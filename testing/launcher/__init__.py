"""What the regression scripts and the end-to-end tests share. The audit is independent, and uses none of it."""
