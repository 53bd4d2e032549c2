# The last gaps at the peak

**Summary.** A member's return stalls gateways because its other threads take the loops' cores. Confining those threads was built, measured and removed.
