package main

import "context"

type eventsCommand struct {
	excursionsCommand
	Order string `enum:"depth,onset" default:"depth" help:"The order of the streams of an event: ${enum}."`
}

func (c *eventsCommand) Run(ctx context.Context) error {
	return c.sendQuery(ctx, "events", setParameters(c.buildSearchParameters(), "order", c.Order))
}

type aggregateCommand struct {
	queryFlags
	intervalFlags
	quantityFlags
	Width      string `xor:"shape" placeholder:"DURATION" help:"Summarize windows of this width, such as 1s, instead of single times."`
	MaxWindows string `xor:"shape" placeholder:"COUNT" help:"Summarize at most this many windows, aligned to the tree."`
}

func (c *aggregateCommand) Run(ctx context.Context) error {
	return c.sendQuery(ctx, "aggregate", c.addParameters(c.buildParameters("start", c.Start, "end", c.End, "width", c.Width, "max_windows", c.MaxWindows)))
}

type qualityCommand struct {
	statusQueryFlags
	intervalFlags
	Rate         string `placeholder:"HZ" help:"The expected number of points per second. The default is the tag \"rate\" of each stream."`
	StoppedAfter string `placeholder:"DURATION" help:"The time without a point from which a stream has stopped. The default is 10 sample periods, and at least 5s."`
	Limit        string `placeholder:"COUNT" help:"List only the worst streams."`
}

func (c *qualityCommand) Run(ctx context.Context) error {
	return c.runQuery(ctx, "quality", "start", c.Start, "end", c.End, "rate", c.Rate, "stopped_after", c.StoppedAfter, "limit", c.Limit)
}
