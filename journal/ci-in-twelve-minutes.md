# Continuous integration in twelve minutes

**Summary.** `.ci/run` took 25 minutes on 32 cores. Much of that was work done more than once: builds of
mutants, builds of releases, searches for a seed, and C compilers for tiny models. Each is now done once, or cheaply.
