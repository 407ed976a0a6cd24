package main

import "net/url"

// quantityFlags are the flags of the commands that can compute their points.
type quantityFlags struct {
	Quantity      []string `short:"q" sep:"none" placeholder:"[LABEL=]EXPRESSION" help:"Add a quantity, such as 'unwrap(\"site/angle\")'. Repeatable."`
	Tolerance     string   `placeholder:"DURATION" help:"Put points of different streams in one row if they are at most this far apart."`
	ExcludeStatus string   `placeholder:"MASK" help:"Exclude the samples whose status word has a bit of this mask. The default is bad (0xE000), except for stored points, where it is none."`
	Rate          string   `placeholder:"HZ" help:"Resample to this many points per second."`
	Interpolation string   `placeholder:"METHOD" help:"The method of --rate: auto (the default: a filter against aliasing for a lower rate, otherwise linear), mean, lowpass, linear or previous."`
	MaxGap        string   `placeholder:"DURATION" help:"End an excursion or an interpolation at a longer distance between two points. The default is 10 sample periods."`
}

func (f *quantityFlags) addParameters(parameters url.Values) url.Values {
	if len(f.Quantity) > 0 {
		parameters["quantity"] = f.Quantity
	}
	return setParameters(parameters, "tolerance", f.Tolerance, "exclude_status", f.ExcludeStatus,
		"rate", f.Rate, "interpolation", f.Interpolation, "max_gap", f.MaxGap)
}
