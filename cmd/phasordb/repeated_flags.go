package main

import (
	"fmt"

	"github.com/alecthomas/kong"
)

// checkRepeatedFlags refuses a second value of a client's flag that takes one, because the parser would drop the first.
// Settings, which are the flags of servers and those with an environment variable, may be overridden.
func checkRepeatedFlags(parsed *kong.Context) error {
	isPassed := map[*kong.Flag]bool{}
	for _, element := range parsed.Path {
		if command := element.Command; command != nil && command.Group != nil && command.Group.Key == "Servers" {
			return nil
		}
		flag := element.Flag
		if flag == nil || flag.IsCumulative() || flag.IsBool() || len(flag.Envs) > 0 {
			continue
		}
		if isPassed[flag] {
			return fmt.Errorf("--%s is passed more than once, but takes one value", flag.Name)
		}
		isPassed[flag] = true
	}
	return nil
}
