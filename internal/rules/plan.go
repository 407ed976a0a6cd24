package rules

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/selection"
	"github.com/phasordb/phasordb/series"
)

// unitTag has the unit of the expression, and so distinguishes it from one that an operator has given to a result without any.
const unitTag = "rule_unit"

var (
	// phasorSuffixes complete a name that stands for a phasor.
	phasorSuffixes = []string{"", ".magnitude", ".angle", ".real", ".imaginary"}
	// relevantTags can change the value of an expression.
	relevantTags = []string{"unit", "kind", "scale", "offset", "angle_offset", "nominal", "side", "ratio"}
)

// plan is the instances of the rules for the streams that exist now.
type plan struct {
	// instances is in an order in which each follows those whose outputs it reads.
	instances []*instance
	// problems explains each omitted instance, and each rule without any.
	problems []error
	// invalidRule is the problem of a rule whose instances are all invalid, which suggests that the rule is, and not the tags of a device.
	invalidRule error
}

func (p *plan) isEquivalent(other *plan) bool {
	return slices.EqualFunc(p.instances, other.instances, func(first, second *instance) bool {
		return first.output.ID == second.output.ID && first.fingerprint == second.fingerprint && maps.Equal(first.output.Tags, second.output.Tags)
	})
}

type planner struct {
	plan
	connection *client.Client
	catalog    *catalog
	// writers has the instance of each output.
	writers map[series.StreamID]*instance
}

// buildPlan fails if the rules are wrong whatever the inputs are. What depends on the streams of one device is only a problem of the plan.
func buildPlan(ctx context.Context, connection *client.Client, rules []Rule) (*plan, error) {
	p := &planner{connection: connection, catalog: newCatalog(connection), writers: map[series.StreamID]*instance{}}
	for index := range rules {
		if err := p.addInstances(ctx, &rules[index]); err != nil {
			return nil, fmt.Errorf("rule %q: %w", rules[index].Name, err)
		}
	}
	if err := p.sortInstances(); err != nil {
		return nil, err
	}
	var ids []series.StreamID
	for _, planned := range p.instances {
		ids = append(append(ids, planned.output.ID), planned.referencedIDs...)
	}
	if _, err := p.catalog.Describe(ctx, ids); err != nil {
		return nil, err
	}
	if err := p.filterInstances(ctx, p.compileExpression); err != nil {
		return nil, err
	}
	var quantities []*quantity.Quantity
	for _, planned := range p.instances {
		quantities = append(quantities, planned.quantity)
	}
	// One call serves all instances, unless one has a problem. Then each needs its own, whose descriptions this call has mostly fetched.
	hasStatuses := quantity.FindStatusStreams(ctx, p.catalog, quantities, false) == nil
	err := p.filterInstances(ctx, func(ctx context.Context, planned *instance) error { return p.assignStatuses(ctx, planned, hasStatuses) })
	return &p.plan, err
}

func (p *planner) addInstances(ctx context.Context, rule *Rule) error {
	selected, err := p.selectStreams(ctx, rule)
	if err != nil {
		return err
	}
	for _, stream := range selected {
		name, expression, names := rule.expandTemplates(stream)
		added := &instance{rule: rule, expression: expression, output: p.connection.ResolveName(name)}
		other := p.writers[added.output.ID]
		if other != nil && other.rule == rule && other.expression == expression {
			continue
		}
		if added.problem = added.output.Validate(); other != nil {
			added.problem = fmt.Errorf("stream %q would get both %s and, from rule %q, %s", name, expression, other.rule.Name, other.expression)
			if other.rule.ForEach != nil {
				other.problem = added.problem
			}
		}
		if added.problem != nil && rule.ForEach == nil { // A selected stream must not stop a rule for a fixed one.
			if other == nil || other.rule.ForEach == nil {
				return added.problem
			}
			added.problem = nil
		}
		for _, name := range names {
			if id := new(series.StreamID); id.UnmarshalText([]byte(name)) == nil {
				added.referencedIDs = append(added.referencedIDs, *id)
			}
			for _, suffix := range phasorSuffixes {
				added.referencedIDs = append(added.referencedIDs, p.connection.ResolveName(name+suffix).ID)
			}
		}
		if p.instances = append(p.instances, added); added.problem == nil {
			p.writers[added.output.ID] = added
		}
	}
	return nil
}

func (p *planner) selectStreams(ctx context.Context, rule *Rule) (selected []series.Stream, _ error) {
	if rule.ForEach == nil {
		return []series.Stream{{}}, nil
	}
	selected, unmatched, err := rule.ForEach.FindStreams(ctx, p.connection)
	for _, problem := range unmatched {
		p.problems = append(p.problems, fmt.Errorf("rule %q: for_each: %w", rule.Name, problem))
	}
	return selected, err
}

// sortInstances refuses a cycle of fixed streams. Any other is a problem of its instances of for_each, so that one device stops no other.
func (p *planner) sortInstances() error {
	for {
		cyclic, err := p.sortByWriters()
		if err != nil || len(cyclic) == 0 {
			return err
		}
		for _, omitted := range cyclic {
			delete(p.writers, omitted.output.ID)
		}
	}
}

// sortByWriters returns the instances of for_each that it has found in cycles, and sets their problem. The order is valid only without any.
func (p *planner) sortByWriters() (cyclic []*instance, _ error) {
	var sorted, path []*instance
	isSorted := map[*instance]bool{}
	var visit func(*instance) error
	visit = func(current *instance) error {
		if current == nil || isSorted[current] {
			return nil
		}
		if start := slices.Index(path, current); start >= 0 {
			var steps []string
			for _, member := range append(path[start:], current) {
				steps = append(steps, fmt.Sprintf("%q (rule %s)", member.output.Name, member.rule.Name))
			}
			problem, formerCount := fmt.Errorf("the rules form a cycle: %s", strings.Join(steps, " reads ")), len(cyclic)
			for _, member := range path[start:] {
				if member.rule.ForEach != nil {
					member.problem, cyclic = problem, append(cyclic, member)
				}
			}
			if len(cyclic) > formerCount {
				return nil
			}
			return problem
		}
		path = append(path, current)
		for _, id := range current.referencedIDs {
			if err := visit(p.writers[id]); err != nil {
				return err
			}
		}
		path, sorted, isSorted[current] = path[:len(path)-1], append(sorted, current), true
		return nil
	}
	for _, current := range p.instances {
		if err := visit(current); err != nil {
			return nil, err
		}
	}
	p.instances = sorted
	return cyclic, nil
}

// filterInstances removes the instances for which step fails, and records why. It returns a failure of the cluster.
func (p *planner) filterInstances(ctx context.Context, step func(context.Context, *instance) error) error {
	var kept []*instance
	mayBeValid, problems := map[*Rule]bool{}, map[*Rule]error{}
	for _, planned := range p.instances {
		err := step(ctx, planned)
		isInvalid := series.HasCode(err, series.CodeInvalid)
		if mayBeValid[planned.rule] = mayBeValid[planned.rule] || !isInvalid; err == nil {
			kept = append(kept, planned)
			continue
		}
		problem := fmt.Errorf("rule %q, stream %q: %w", planned.rule.Name, planned.output.Name, err)
		if !isInvalid && !series.HasCode(err, series.CodeNotFound) {
			return problem
		}
		p.problems, problems[planned.rule] = append(p.problems, problem), problem
	}
	for _, planned := range p.instances {
		if !mayBeValid[planned.rule] {
			p.invalidRule = cmp.Or(p.invalidRule, problems[planned.rule])
		}
	}
	p.instances = kept
	return nil
}

// compileExpression also adds the output to the catalog, so that later instances can read it before it exists.
func (p *planner) compileExpression(ctx context.Context, planned *instance) (err error) {
	if planned.problem != nil {
		return series.Errorf(series.CodeInvalid, "%v", planned.problem)
	}
	if planned.quantity, err = quantity.Parse(ctx, p.catalog, planned.expression); err != nil {
		return err
	}
	planned.inputIDs = quantity.ListInputIDs([]*quantity.Quantity{planned.quantity})
	for _, id := range planned.inputIDs {
		if writer := p.writers[id]; writer != nil && !slices.Contains(planned.referencedIDs, id) {
			return series.Errorf(series.CodeInvalid, "it needs %q, which is the output of a rule, without naming it", writer.output.Name)
		}
	}
	tags := maps.Clone(planned.quantity.Stream.Tags)
	delete(tags, keptBeforeTag)
	delete(tags, copiedTag)
	if tags[inputsTag] = formatInputIDs(planned.inputIDs); planned.rule.isAlarm() {
		delete(tags, inputsTag)
		maps.DeleteFunc(tags, func(key, _ string) bool { return slices.Contains(relevantTags, key) || key == "rate" })
		tags["kind"] = "alarm"
	}
	if delete(tags, unitTag); tags["unit"] != "" {
		tags[unitTag] = tags["unit"]
	}
	tags[selection.RuleTag], tags["status_stream"] = planned.rule.Name, statusname.None
	if planned.output.Tags = tags; !planned.rule.isAlarm() {
		recordCopiedTags(tags)
	}
	switch stored := p.catalog.streams[planned.output.ID]; {
	case stored == nil:
		p.catalog.streams[planned.output.ID] = &planned.output
	case stored.Tags[selection.RuleTag] != planned.rule.Name:
		return series.Errorf(series.CodeInvalid, "the stream exists without the tag %s=%s, so the rule does not overwrite it", selection.RuleTag, planned.rule.Name)
	case stored.Tags["unit"] != tags["unit"] && (tags["unit"] != "" || stored.Tags["unit"] == stored.Tags[unitTag]) || (stored.Tags["kind"] == "alarm") != (tags["kind"] == "alarm"):
		return series.Errorf(series.CodeInvalid, "the stream has unit=%q and kind=%q, and the result has %q and %q; correct its tags, or delete it",
			stored.Tags["unit"], stored.Tags["kind"], tags["unit"], tags["kind"])
	case !planned.rule.isAlarm():
		planned.tagUpdate = planTagUpdate(stored.Tags, tags)
		maps.Copy(stored.Tags, planned.tagUpdate)
		maps.DeleteFunc(stored.Tags, func(_, value string) bool { return value == "" })
	}
	return planned.output.Validate()
}

func (p *planner) assignStatuses(ctx context.Context, planned *instance, hasStatuses bool) error {
	if !hasStatuses {
		if err := quantity.FindStatusStreams(ctx, p.catalog, []*quantity.Quantity{planned.quantity}, false); err != nil {
			return err
		}
	}
	statuses, err := planned.quantity.ListStatusStreams()
	if err != nil {
		return err
	}
	for _, status := range statuses {
		if p.writers[status.ID] != nil {
			return series.Errorf(series.CodeInvalid, "its status stream %q is the output of a rule, which can form a cycle", status.Name)
		}
	}
	planned.statusIDs, planned.statusTolerances = series.ListIDs(statuses), map[series.StreamID]time.Duration{}
	for _, id := range planned.statusIDs {
		planned.statusTolerances[id] = planned.rule.tolerance
	}
	digest := xxhash.New()
	fmt.Fprintln(digest, planned.expression, planned.rule.tolerance, planned.rule.start)
	if planned.rule.isAlarm() {
		expressionIDs := planned.inputIDs
		planned.inputIDs = nil
		p.addAlarmInputs(planned, expressionIDs, planned.rule.tolerance)
		for _, derived := range planned.upstream {
			fmt.Fprintln(digest, derived.fingerprint)
			for _, key := range relevantTags {
				fmt.Fprintln(digest, p.catalog.streams[derived.output.ID].Tags[key])
			}
		}
	}
	for _, id := range planned.inputIDs {
		input := p.catalog.streams[id]
		statusID := p.catalog.ResolveName(selection.GetDevicePrefix(*input) + "status").ID
		if status, wasSearched := p.catalog.streams[statusID]; planned.rule.isAlarm() && wasSearched && status == nil && input.Tags["status_stream"] == "" {
			planned.absentStatusIDs = append(planned.absentStatusIDs, statusID)
		}
		for _, key := range relevantTags {
			fmt.Fprintln(digest, input.Tags[key])
		}
		if tags := input.Tags; tags["unit"] == "" && tags["quantity"] != "" && tags["scale"]+tags["angle_offset"] != "" { // It decides whether those apply.
			fmt.Fprintln(digest, tags["quantity"])
		}
	}
	if planned.readIDs = slices.Concat(planned.inputIDs, planned.statusIDs); !planned.rule.isAlarm() {
		planned.readIDs = append(planned.readIDs, planned.output.ID)
	}
	for _, id := range slices.Concat(planned.readIDs, planned.absentStatusIDs) {
		_, _ = digest.Write(id[:]) // It cannot fail.
	}
	if len(planned.absentStatusIDs) > 0 {
		fmt.Fprintln(digest, len(planned.absentStatusIDs))
	}
	planned.fingerprint = digest.Sum64()
	return nil
}

// addAlarmInputs gives alarm the inputs ids, and for each derived stream among them its inputs and status streams. tolerance is the sum of those of the rules in between.
func (p *planner) addAlarmInputs(alarm *instance, ids []series.StreamID, tolerance time.Duration) {
	for _, id := range ids {
		derived := p.writers[id]
		if derived == nil || derived.rule.isAlarm() || derived.readIDs == nil { // The plan omits an instance without readIDs.
			alarm.inputIDs = appendUnique(alarm.inputIDs, id)
			continue
		}
		total := tolerance + derived.rule.tolerance
		alarm.upstreamTolerance = max(alarm.upstreamTolerance, total)
		for _, statusID := range derived.statusIDs {
			alarm.statusIDs, alarm.statusTolerances[statusID] = appendUnique(alarm.statusIDs, statusID), max(alarm.statusTolerances[statusID], total)
		}
		p.addAlarmInputs(alarm, derived.inputIDs, total)
		alarm.upstream = appendUnique(alarm.upstream, derived)
	}
}

func appendUnique[T comparable](elements []T, added T) []T {
	if slices.Contains(elements, added) {
		return elements
	}
	return append(elements, added)
}
