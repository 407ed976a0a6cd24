package export

import (
	"cmp"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

var (
	resamplingMethods = map[string]quantity.Method{
		"auto": quantity.MethodAuto, "mean": quantity.MethodMean, "lowpass": quantity.MethodLowPass,
		"linear": quantity.MethodLinear, "previous": quantity.MethodPrevious,
	}
	means = map[string]quantity.Mean{"auto": quantity.MeanAuto, "circular": quantity.MeanCircular, "arithmetic": quantity.MeanArithmetic}
	bases = map[string]series.Base{"nominal": series.BaseNominalTag, "median": series.BaseMedian}
)

// parseSelection returns the streams that parameters select. It does not set MustExist.
func parseSelection(parameters url.Values) (selection query.Selection, err error) {
	selection = query.Selection{Names: parameters["stream"], Search: parameters.Get("search")}
	if slices.ContainsFunc([]string{"prefix", "contains", "tag", "search"}, parameters.Has) {
		if parameters.Has("stream") || parameters.Has("id") {
			return selection, invalidf("stream and id cannot be combined with prefix, contains, tag or search")
		}
		filter, err := parseTagFilter(parameters["tag"])
		filter.Prefix, filter.Contains = parameters.Get("prefix"), parameters.Get("contains")
		selection.Filter = &filter
		return selection, err
	}
	return parseListedStreams(parameters)
}

// parseListedStreams reads only the parameters stream and id.
func parseListedStreams(parameters url.Values) (selection query.Selection, _ error) {
	if selection.Names = parameters["stream"]; slices.Contains(selection.Names, "") {
		return selection, invalidf("parameter stream is empty")
	}
	for _, text := range parameters["id"] {
		id, err := uuid.Parse(text)
		if err != nil {
			return selection, invalidf("id=%.64q is not a UUID", text)
		}
		selection.ByID = append(selection.ByID, series.Stream{ID: id, Name: text})
	}
	return selection, nil
}

// parseRanges returns nil without the parameter ranges.
func (r *Request) parseRanges() (*source.RangeSpan, error) {
	if !r.Parameters.Has("ranges") {
		return nil, nil
	}
	firstText, lastText, _ := strings.Cut(r.Parameters.Get("ranges"), "-")
	first, firstError := strconv.Atoi(firstText)
	last, lastError := strconv.Atoi(lastText)
	if rangeCount := r.Client.RangeCount(); firstError != nil || lastError != nil || last < first || last >= rangeCount {
		return nil, invalidf("ranges=%.32q, expected FIRST-LAST within 0-%d", r.Parameters.Get("ranges"), rangeCount-1)
	}
	return &source.RangeSpan{Start: first, End: last + 1}, nil
}

// parseStoredPlan parses the streams, the interval and the status rule.
func (r *Request) parseStoredPlan() (_ *query.Plan, err error) {
	plan := new(query.Plan)
	if plan.Bounds, err = r.parseBounds(); err != nil {
		return nil, err
	}
	if plan.Selection, err = parseSelection(r.Parameters); err != nil {
		return nil, err
	}
	plan.Selection.MustExist = r.IsCommand || r.Format.Name == "comtrade"
	if plan.Selection.Ranges, err = r.parseRanges(); err != nil {
		return nil, err
	}
	plan.Status, err = r.parseStatusRule()
	return plan, err
}

// parsePlan is parseStoredPlan for the queries that accept quantities.
func (r *Request) parsePlan() (*query.Plan, error) {
	plan, err := r.parseStoredPlan()
	if err != nil {
		return nil, err
	}
	plan.Quantities, plan.KeepsStoredColumns = r.Parameters["quantity"], r.Parameters.Get("apply_to") == "quantities"
	if r.Parameters.Has("apply_to") && (!plan.KeepsStoredColumns || !r.Parameters.Has("quantity") || r.Parameters.Has("rate")) {
		return nil, invalidf("apply_to=%.32q, expected quantities, with the parameter quantity and without rate", r.Parameters.Get("apply_to"))
	}
	if r.Parameters.Has("ranges") && r.Parameters.Has("quantity") {
		return nil, invalidf("ranges selects stored streams, so it excludes quantity")
	}
	if plan.Run, err = r.parseRun(); err != nil {
		return nil, err
	}
	if plan.Tolerance, err = r.parseDuration("tolerance"); err != nil {
		return nil, err
	}
	plan.Resampling, err = r.parseResampling()
	return plan, err
}

func (r *Request) parseRun() (*series.RunID, error) {
	if !r.Parameters.Has("run") {
		return nil, nil
	}
	if r.hasAnyParameter("quantity", "rate", "exclude_status") {
		return nil, invalidf("run returns stored points, so it excludes quantity, rate and exclude_status; prefer the run to analyze it")
	}
	run, err := series.ParseRunID(r.Parameters.Get("run"))
	return &run, err
}

func (r *Request) parseBounds() (bounds query.Bounds, _ error) {
	start, err := r.convertTime("start")
	if err != nil {
		return bounds, err
	}
	end, err := r.convertTime("end")
	if err != nil {
		return bounds, err
	}
	bounds = query.Bounds{OmitsStart: start == "", OmitsEnd: end == ""}
	if name := r.findDoubtfulTime(); name != "" {
		bounds.UnitError = r.describeDoubtfulTime(name)
	}
	bounds.Interval, err = textformat.ParseInterval(start, end, time.Now())
	return bounds, err
}

func (r *Request) parseStatusRule() (rule query.StatusRule, _ error) {
	rule = query.StatusRule{IsExplicit: r.Parameters.Has("exclude_status"), CountsFlagged: r.Parameters.Has("count_flagged")}
	if rule.CountsFlagged && r.Parameters.Get("count_flagged") != "true" {
		return rule, invalidf("count_flagged=%.32q, expected true", r.Parameters.Get("count_flagged"))
	}
	switch text := r.Parameters.Get("exclude_status"); {
	case text == "auto":
		rule.IsExplicit, rule.OmitsPoints = false, true
	case !rule.IsExplicit, text == "none":
	case text == "bad":
		rule.Mask = series.BadStatusMask
	default:
		mask, ok := textformat.ParseWord(text, 32)
		if !ok {
			return rule, invalidf("exclude_status=%.32q, expected bad, or a bit mask such as 0xC000, or none, or auto", text)
		}
		rule.Mask = uint32(mask)
	}
	return rule, nil
}

// parseResampling returns nil without the parameter rate.
func (r *Request) parseResampling() (_ *quantity.Resampling, err error) {
	method, isMethod := resamplingMethods[cmp.Or(r.Parameters.Get("interpolation"), "auto")]
	switch {
	case !r.Parameters.Has("rate") && r.Parameters.Has("interpolation"):
		return nil, invalidf("the parameter interpolation requires rate")
	case !r.Parameters.Has("rate"):
		return nil, nil
	case !isMethod:
		return nil, invalidf("interpolation=%.32q, expected auto, mean, lowpass, linear or previous", r.Parameters.Get("interpolation"))
	}
	resampling := &quantity.Resampling{Method: method}
	if resampling.Rate, err = quantity.ParseRate(r.Parameters.Get("rate")); err != nil {
		return nil, err
	}
	resampling.MaxGap, err = r.parseDuration("max_gap")
	return resampling, err
}

func (r *Request) parseWindowPlan() (*query.Plan, error) {
	plan, err := r.parsePlan()
	if err == nil {
		plan.Windows, err = r.parseWindowRule()
	}
	if err == nil && plan.Status.CountsFlagged && !plan.SummarizesStoredPoints() {
		err = invalidf("count_flagged=true, expected it without quantity, rate or mean=circular")
	}
	return plan, err
}

func (r *Request) parseWindowRule() (_ *query.WindowRule, err error) {
	mean, isValid := means[cmp.Or(r.Parameters.Get("mean"), "auto")]
	rule := &query.WindowRule{Mean: mean}
	switch {
	case !isValid:
		err = invalidf("mean=%.32q, expected auto, circular or arithmetic", r.Parameters.Get("mean"))
	case r.Parameters.Has("width") == r.Parameters.Has("max_windows"):
		err = invalidf("expected exactly one of the parameters width and max_windows")
	case r.Parameters.Has("max_windows"):
		rule.MaxCount, err = r.parseCount("max_windows", 0, 1, math.MaxInt32)
	default:
		if rule.Width, err = r.parseDuration("width"); err == nil && rule.Width == 0 {
			err = invalidf("width=%.32q, expected a positive duration", r.Parameters.Get("width"))
		}
	}
	return rule, err
}

func (r *Request) parseSearchPlan() (*query.Plan, error) {
	rule := series.EventSearch{Threshold: series.Threshold{Below: r.Parameters.Has("below")}}
	if rule.Threshold.Below == r.Parameters.Has("above") {
		return nil, invalidf("expected exactly one of the parameters above and below")
	}
	name := "above"
	if rule.Threshold.Below {
		name = "below"
	}
	var err error
	if rule.Threshold.Value, err = r.parseNumber(name); err != nil {
		return nil, err
	}
	if math.IsNaN(rule.Threshold.Value) {
		return nil, invalidf("%s: threshold is NaN", name)
	}
	if rule.Threshold.MaxGap, err = r.parseDuration("max_gap"); err != nil {
		return nil, err
	}
	var isValid bool
	if rule.Base, isValid = bases[r.Parameters.Get("relative_to")]; !isValid && r.Parameters.Has("relative_to") {
		return nil, invalidf("relative_to=%.32q, expected nominal or median", r.Parameters.Get("relative_to"))
	}
	plan, err := r.parsePlan()
	if err == nil {
		plan.Search = &rule
	}
	return plan, err
}

func (r *Request) parseDuration(name string) (time.Duration, error) {
	duration, err := textformat.ParseDuration(cmp.Or(r.Parameters.Get(name), "0"))
	if err != nil {
		return 0, invalidf("%s: %v", name, err)
	}
	return duration, nil
}

func (r *Request) parseCount(name string, defaultValue, minimum, maximum int) (int, error) {
	text := cmp.Or(r.Parameters.Get(name), strconv.Itoa(defaultValue))
	count, err := strconv.Atoi(text)
	if err != nil || count < minimum || count > maximum {
		return 0, invalidf("%s=%.32q, expected an integer from %d to %d", name, text, minimum, maximum)
	}
	return count, nil
}

func (r *Request) parseNumber(name string) (float64, error) {
	number, ok := textformat.ParseFloat(r.Parameters.Get(name))
	if !ok {
		return 0, invalidf("%s=%.32q, expected a number", name, r.Parameters.Get(name))
	}
	return number, nil
}

// parseExpectedRate returns the parameter rate, which is any number, or a ratio as for a resampling.
func (r *Request) parseExpectedRate() (float64, error) {
	if text := r.Parameters.Get("rate"); strings.Contains(text, "/") {
		rate, err := quantity.ParseRate(text)
		return rate.Hertz(), err
	}
	return r.parseNumber("rate")
}
