package placesim

import "time"

// A command can be delayed in the network, or in a leader that is frozen, and arrive after another
// leader has taken over. A node that has yet to learn of the successor then obeys both. The
// scenario command `hold` brings that about.

type holdCmd struct {
	// Each command that is sent within For from now is delayed by a random time of up to By.
	For time.Duration `default:"5s"`
	By  time.Duration `default:"20s"`
}

type commandDelays struct{ until, by time.Duration }

func (c *holdCmd) Run(w *World) error {
	w.commandDelays = commandDelays{until: w.now + c.For, by: max(c.By, 0)}
	return nil
}

func (w *World) commandDelay() time.Duration {
	if w.now < w.commandDelays.until {
		return w.randomUpTo(w.commandDelays.by)
	}
	return w.randomUpTo(maxCommandDelay)
}
