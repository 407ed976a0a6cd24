package clusterstatus

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

const (
	printedPinCount = 5
	// printedMessageCount bounds the printed problems that share an action.
	printedMessageCount = 3
)

// WriteText writes status for a person to read. The problems come last, so
// that they stay on the screen.
func WriteText(output io.Writer, status *series.ClusterStatus) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printLine := func(format string, arguments ...any) { _, _ = fmt.Fprintf(table, format+"\n", arguments...) }

	if status.ClusterID != "" { // Otherwise the server has not read the state.
		printState(printLine, status)
	}
	printVoters(printLine, status.Voters)
	printSummary(printLine, status)
	return table.Flush()
}

type linePrinter func(format string, arguments ...any)

func printState(printLine linePrinter, status *series.ClusterStatus) {
	printLine("NODE\tADDRESS\tSTATE\tRANGES\tREPLAYING\tPOINTS/S\tBUFFERED\tUNFLUSHED JOURNAL\tVERSION\tLOCATION")
	for _, node := range status.Nodes {
		report := formatReport(node.Reachable,
			fmt.Sprintf("%.0f", node.PointsPerSecond), formatBytes(node.BufferedBytes), formatBytes(node.UnflushedJournalBytes),
			node.Version)
		printLine("%s\t%s\t%s\t%d\t%d\t%s\t%s", node.Name, node.Address, describeNodeState(node),
			node.RangeCount, node.ReplayingRangeCount, report, cmp.Or(node.Location, "-"))
	}
	for _, node := range status.DownNodes {
		state := "down"
		if node.Reachable {
			state = "joining"
		}
		printLine("%s\t%s\t%s\t-\t-\t-\t-\t-\t-\t-", node.Name, node.Address, state)
	}
	printLine("\nREPLICA\tADDRESS\tSTATE\tUSED\tQUOTA\tSEGMENTS\tVERSION\tLOCATION")
	for _, replica := range status.Replicas {
		state := describeState(replica.Reachable, replica.Draining, replica.Rebuilding)
		if replica.Excluded {
			state += ", excluded"
		}
		report := formatReport(replica.Reachable,
			formatBytes(replica.UsedBytes), formatBytes(replica.QuotaBytes), strconv.Itoa(replica.SegmentCount), replica.Version)
		printLine("%s/%d\t%s\t%s\t%s\t%s",
			replica.Group, replica.Member, replica.Address, state, report, cmp.Or(replica.Location, "-"))
	}
	if len(status.Coordinators)+len(status.DownCoordinators) > 0 {
		printLine("\nCOORDINATOR\tVERSION\tLOCATION")
	}
	for _, coordinator := range status.Coordinators {
		printLine("%s\t%s\t%s", cmp.Or(coordinator.Address, "-"), cmp.Or(coordinator.Version, "-"), cmp.Or(coordinator.Location, "-"))
	}
	for _, address := range status.DownCoordinators {
		printLine("%s\tdown\t-", address)
	}
	printObjectStores(printLine, status)
	if len(status.Quarantines) > 0 {
		printLine("\nQUARANTINED HOST\tNODE\tRESTRICTION\tUNTIL\tREASON")
	}
	for _, quarantine := range status.Quarantines {
		printLine("%s\t%s\t%s\t%s\t%s",
			quarantine.Host, quarantine.Node, quarantine.State, formatTime(quarantine.End), quarantine.Reason)
	}
	if len(status.Takeovers) > 0 {
		printLine("\nTAKEOVER OF\tSTATE\tUNASSIGNED\tREPLAYING\tJOURNAL\tREMAINING RANGES BY NODE")
	}
	for _, takeover := range status.Takeovers {
		var survivors []string
		for _, name := range slices.Sorted(maps.Keys(takeover.Survivors)) {
			survivors = append(survivors, fmt.Sprintf("%s:%d", name, takeover.Survivors[name]))
		}
		printLine("%s\t%s\t%d\t%d\t%s\t%s", takeover.Node, takeover.State, takeover.UnassignedRangeCount, takeover.ReplayingRangeCount,
			formatBytes(takeover.RetainedBytes), strings.Join(survivors, " "))
	}
	if len(status.Pins) > 0 {
		printLine("\nJOURNAL OF\tSEGMENTS\tSIZE\tPINNED BY RANGE\tON NODE")
	}
	for _, pin := range status.Pins[:min(len(status.Pins), printedPinCount)] {
		printLine("%s\t%d\t%s\t%d\t%s", pin.Writer, pin.SegmentCount, formatBytes(pin.Bytes), pin.Range, pin.Owner)
	}
}

// printVoters prints nothing while all run, because the table of the coordinators then has them.
func printVoters(printLine linePrinter, voters []series.VoterStatus) {
	if !slices.ContainsFunc(voters, func(voter series.VoterStatus) bool { return voter.State != series.VoterRunning }) {
		return
	}
	printLine("\nCONFIG STORE VOTER\tENDPOINT\tSTATE\tLOCATION")
	for _, voter := range voters {
		printLine("%s\t%s\t%s\t%s", voter.Name, cmp.Or(voter.Endpoint, "-"), voter.State, cmp.Or(voter.Location, "-"))
	}
}

var (
	failureDescriptions = map[string]string{
		series.FailureMachine: "a machine is", series.FailureSite: "a site is", series.FailureSiteAndMachine: "a site and one more machine are",
	}
	outcomeDescriptions = map[series.Outcome]string{
		series.OutcomeContinues:     "service continues",
		series.OutcomeNeedsOperator: "service stops until an operator acts, and no acknowledged write is lost",
		series.OutcomeLosesData:     "acknowledged writes can be lost",
	}
)

func printSummary(printLine linePrinter, status *series.ClusterStatus) {
	ranges, problems := status.Ranges, status.ListProblems()
	if status.ClusterID == "" {
		printLine("\nThe cluster is not ready, as far as %s can tell.", status.ReportedBy)
	} else {
		printLine("\nCluster %s is %s. Ranges: %d serving, %d replaying, %d unowned, %d unavailable. Problems: %d.",
			status.ClusterID, describeCluster(status), ranges.Serving, ranges.Replaying, ranges.Unowned, ranges.Unavailable, len(problems))
	}
	if devices := status.Devices; devices != nil {
		printLine("Devices: %d ok, %d invalid, %d silent, %d never connected. Collectors: %d, of which %d down.",
			devices.OK, devices.Invalid, devices.Silent, devices.NeverConnected, devices.CollectorCount, devices.DownCollectorCount)
	}
	for _, tolerance := range status.Tolerances {
		outcome := outcomeDescriptions[tolerance.Outcome]
		if tolerance.Reason != "" {
			outcome += " (" + tolerance.Reason + ")"
		}
		printLine("If %s lost now, %s.", failureDescriptions[tolerance.Failure], outcome)
	}
	if len(status.RetentionRules) > 1 || len(status.RetentionRules) == 1 && status.Retention == 0 {
		printLine("Points are deleted by %d rules, which `phasordb retention` lists.", len(status.RetentionRules))
	} else if status.Retention > 0 {
		printLine("Points are deleted at an age of %s.", textformat.FormatDuration(time.Duration(status.Retention)))
	}
	if status.FinalizationHeld {
		printLine("The finalization is on hold: the cluster keeps format version %d until `phasordb finalize`, "+
			"or `phasordb finalize --resume`.", status.FormatVersion)
	} else if status.FinalizationPending {
		printLine("A finalization is pending: the cluster has format version %d. It finalizes by itself once every server has been "+
			"upgraded for the coordinators' --finalization-delay. `phasordb finalize --hold` prevents that.", status.FormatVersion)
	}
	for _, advisory := range status.Advisories {
		printLine("ADVISORY: %s.\n  Action: %s", advisory.Message, advisory.Action)
	}
	for _, group := range groupByAction(problems) {
		for _, problem := range group[:min(len(group), printedMessageCount)] {
			printLine("%s: %s.", strings.ToUpper(string(problem.Severity)), problem.Message)
		}
		if len(group) > printedMessageCount {
			printLine("  There are %d more such problems, which --json lists.", len(group)-printedMessageCount)
		}
		printLine("  Action: %s", group[0].Action)
	}
}

// groupByAction keeps the order of the first problem of each group.
func groupByAction(problems []series.Problem) (groups [][]series.Problem) {
	for _, problem := range problems {
		index := slices.IndexFunc(groups, func(group []series.Problem) bool { return group[0].Action == problem.Action })
		if index < 0 {
			index = len(groups)
			groups = append(groups, nil)
		}
		groups[index] = append(groups[index], problem)
	}
	return groups
}

// formatReport hides the zeros of an unreachable server, which would suggest that it holds no data.
func formatReport(isReachable bool, cells ...string) string {
	if !isReachable {
		cells = slices.Repeat([]string{"-"}, len(cells))
	}
	return strings.Join(cells, "\t")
}

func formatBytes(count int64) string { return humanize.IBytes(uint64(max(count, 0))) }

func formatTime(unixNanoseconds int64) string {
	return time.Unix(0, unixNanoseconds).UTC().Format(time.RFC3339)
}

var plainArgumentPattern = regexp.MustCompile(`^[\w.,:/-]+$`)

// quoteArgument returns text as one argument of a shell command.
func quoteArgument(text string) string {
	if plainArgumentPattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// describeCluster says "ready" only of a cluster whose servers have no problem.
func describeCluster(status *series.ClusterStatus) string {
	switch {
	case !status.Ready:
		return "not ready"
	case !status.Healthy:
		return "degraded"
	default:
		return "ready"
	}
}

func describeNodeState(node series.NodeStatus) string {
	isRestricted := node.Restriction != "" && node.Restriction != series.RestrictionNone
	if isRestricted && node.Reachable && !node.Draining {
		return string(node.Restriction)
	}
	return describeState(node.Reachable, node.Draining, false)
}

func describeState(isReachable, isDraining, isRebuilding bool) string {
	switch {
	case !isReachable:
		return "unreachable"
	case isRebuilding:
		return "rebuilding"
	case isDraining:
		return "draining"
	default:
		return "up"
	}
}
