package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

type retentionCommand struct {
	All    generalRetentionCommand `cmd:"" default:"withargs" help:"Print the rules, set one age for all streams without another rule, or remove all rules with 'off'. The word 'all' is optional."`
	Set    setRetentionCommand     `cmd:"" help:"Set the rule of a prefix. The rule with the longest prefix of a stream's name applies."`
	Remove removeRetentionCommand  `cmd:"" help:"Remove the rule of a prefix. That of a shorter prefix then applies to its streams."`
}

type generalRetentionCommand struct {
	connectionFlags
	Age string `arg:"" optional:"" help:"A duration such as 730d, or 'off' to keep all points. The default is to print the rules."`
	Yes bool   `help:"Confirm the deletion of the points that are older than the age."`
}

func (c *generalRetentionCommand) Run(ctx context.Context) (err error) {
	var retention time.Duration
	if c.Age != "" && c.Age != "off" {
		if retention, err = textformat.ParseDuration(c.Age); err != nil {
			return err
		}
	}
	if retention > 0 && !c.Yes {
		return fmt.Errorf("a retention of %s permanently deletes %s; pass --yes to confirm", c.Age, describeExpiredPoints("all streams without another rule", retention))
	}
	return c.withClient(ctx, func(connection *client.Client) error {
		if c.Age != "" && retention == 0 {
			err = connection.SetRetention(ctx, 0)
			return printRetentionRules(nil, err)
		}
		status, err := connection.Status(ctx)
		if err != nil {
			return err
		} else if c.Age == "" {
			return printRetentionRules(listRetentionRules(status), nil)
		}
		return printRetentionRules(replaceRule(listRetentionRules(status), series.RetentionRule{RawAge: retention}, false), connection.SetRetention(ctx, retention))
	})
}

// listRetentionRules also accepts the status of a node of release 0.4.0.
func listRetentionRules(status *series.ClusterStatus) []series.RetentionRule {
	if len(status.RetentionRules) == 0 && status.Retention > 0 {
		return []series.RetentionRule{{RawAge: time.Duration(status.Retention)}}
	}
	return status.RetentionRules
}

// replaceRule returns the rules after a change, which the next status may not show yet.
func replaceRule(rules []series.RetentionRule, rule series.RetentionRule, isRemoved bool) []series.RetentionRule {
	rules = slices.DeleteFunc(rules, func(other series.RetentionRule) bool { return other.Prefix == rule.Prefix })
	if !isRemoved && rule != (series.RetentionRule{}) {
		rules = append(rules, rule)
	}
	slices.SortFunc(rules, func(a, b series.RetentionRule) int { return strings.Compare(a.Prefix, b.Prefix) })
	return rules
}

// printRetentionRules prints nothing after an error.
func printRetentionRules(rules []series.RetentionRule, err error) error {
	switch {
	case err != nil:
		return err
	case len(rules) == 0:
		fmt.Println("Retention is off: the cluster keeps all points.")
	case len(rules) == 1 && rules[0] == series.RetentionRule{RawAge: rules[0].RawAge}:
		fmt.Printf("Retention is %s: the cluster deletes %s.\n", textformat.FormatDuration(rules[0].RawAge), describeExpiredPoints("all streams", rules[0].RawAge))
	default:
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "PREFIX\tRAW\tSTATISTICS")
		for _, rule := range rules {
			raw, statistics := textformat.FormatRetentionRule(rule)
			fmt.Fprintf(table, "%q\t%s\t%s\n", rule.Prefix, raw, statistics)
		}
		return table.Flush()
	}
	return nil
}

func describeExpiredPoints(streams string, retention time.Duration) string {
	return "the points of " + streams + " before " + time.Now().Add(-retention).UTC().Format(time.RFC3339) + ", and later ones as they reach that age"
}

// ruleFlags are shared by the commands that change one rule.
type ruleFlags struct {
	connectionFlags
	Prefix *string `required:"" help:"The name of a stream, or the start of names up to a / or ::. With '', the rule is that of all streams without another."`
	DryRun bool    `help:"Print the streams and the bytes that would be deleted now, and change nothing."`
	Yes    bool    `help:"Confirm the deletion of data that is already too old."`
}

type setRetentionCommand struct {
	ruleFlags
	Raw        string `required:"" placeholder:"AGE" help:"The age at which points are deleted, such as 90d, or 'forever'."`
	Statistics string `placeholder:"WIDTH:AGE" help:"Keep the statistics of windows of this width up to this age, such as 1s:10y or 1m:forever."`
}

func (c *setRetentionCommand) Run(ctx context.Context) error {
	rule, err := textformat.ParseRetentionRule(*c.Prefix, c.Raw, c.Statistics)
	if err != nil {
		return err
	}
	return c.changeRule(ctx, rule, false)
}

type removeRetentionCommand struct{ ruleFlags }

func (c *removeRetentionCommand) Run(ctx context.Context) error {
	return c.changeRule(ctx, series.RetentionRule{Prefix: *c.Prefix}, true)
}

func (c *ruleFlags) changeRule(ctx context.Context, rule series.RetentionRule, isRemoved bool) error {
	return c.withClient(ctx, func(connection *client.Client) error {
		status, err := connection.Status(ctx)
		if err != nil {
			return err
		}
		rules := listRetentionRules(status)
		if isRemoved && !slices.ContainsFunc(rules, func(other series.RetentionRule) bool { return other.Prefix == rule.Prefix }) {
			return fmt.Errorf("no retention rule has the prefix %q", rule.Prefix)
		}
		if keepsAll := !isRemoved && rule.RawAge == 0; c.DryRun || !c.Yes && !keepsAll {
			preview, err := connection.PreviewRetentionRule(ctx, rule, isRemoved)
			if err == nil {
				err = printRetentionPreview(preview)
			}
			if err != nil || c.DryRun {
				return err
			} else if preview.ExpiringStreamCount > 0 {
				return errors.New("this change permanently deletes that data; pass --yes to confirm")
			}
		}
		if isRemoved {
			err = connection.RemoveRetentionRule(ctx, rule.Prefix)
		} else {
			err = connection.SetRetentionRule(ctx, rule)
		}
		return printRetentionRules(replaceRule(rules, rule, isRemoved), err)
	})
}

func printRetentionPreview(preview series.RetentionPreview) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	if len(preview.Largest) > 0 {
		fmt.Fprintln(table, "STREAM\tPOINTS\tDELETED\tNEW STATISTICS")
	}
	for _, stream := range preview.Largest {
		fmt.Fprintf(table, "%q\t%d\t%s\t%s\n", cmp.Or(stream.Name, stream.ID.String()), stream.PointCount, humanize.Bytes(stream.GetDeletedBytes()), humanize.Bytes(stream.AddedStatisticsBytes))
	}
	if omittedCount := preview.ExpiringStreamCount - uint64(len(preview.Largest)); omittedCount > 0 {
		fmt.Fprintf(table, "and %d smaller streams\n", omittedCount)
	}
	total := preview.Total
	fmt.Fprintf(table, "The change applies to %d streams, of which %d have data that is too old.\n", preview.StreamCount, preview.ExpiringStreamCount)
	fmt.Fprintf(table, "It deletes about %d points (%s) and %s of statistics, and adds about %s of statistics. Snapshots keep what they hold.\n",
		total.PointCount, humanize.Bytes(total.PointBytes), humanize.Bytes(total.DeletedStatisticsBytes), humanize.Bytes(total.AddedStatisticsBytes))
	return table.Flush()
}
