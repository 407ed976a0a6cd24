package quantity

import (
	"cmp"
	"context"
	"go/ast"
	"go/parser"
	"go/scanner"
	"go/token"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

const (
	maxExpressionBytes = 16 << 10
	maxTermCount       = 256
)

var labelPattern = regexp.MustCompile("(?s)^([^=\"`]+)=(.*)$")

// Parse compiles "EXPRESSION" or "LABEL=EXPRESSION". Expressions are a subset of those of Go.
func Parse(ctx context.Context, source Source, text string) (*Quantity, error) {
	if len(text) > maxExpressionBytes {
		return nil, series.Errorf(series.CodeTooLarge, "quantity has %d bytes, limit is %d", len(text), maxExpressionBytes)
	}
	name, expression := text, text
	if match := labelPattern.FindStringSubmatch(text); match != nil {
		name, expression = cmp.Or(strings.TrimSpace(match[1]), match[2]), match[2]
	}
	c := compiler{source: source, quantity: &Quantity{}}
	if err := c.compileText(ctx, expression); err != nil {
		return nil, series.AsError(err).WithPrefix("quantity %.64q", text)
	}
	c.quantity.Stream = c.quantity.describeResult(strings.Join(strings.Fields(name), " "))
	return c.quantity, nil
}

// EstimateMemory returns an upper bound of the bytes that the terms of the expression text use in a scan.
func EstimateMemory(text string) int {
	const phasorBytes = 16
	return min(len(text), maxTermCount) * kernelRowCount * phasorBytes
}

type compiler struct {
	source    Source
	quantity  *Quantity
	termCount int
}

func (c *compiler) compileText(ctx context.Context, expression string) error {
	if hasComment(expression) {
		return invalidf("// and /* are not operators, expected one of + - * /")
	}
	root, err := parser.ParseExpr(expression)
	if err != nil {
		return invalidf("syntax error at %v; stream names need double quotes", err)
	}
	c.quantity.result, err = c.compileNode(ctx, root)
	switch {
	case err != nil:
		return err
	case len(c.quantity.inputs) == 0:
		return invalidf("expected at least one stream name in double quotes")
	case c.quantity.result.computeReals == nil:
		return invalidf("the result is a phasor; select its magnitude() or its angle()")
	}
	return nil
}

// hasComment reports whether the parser of Go would ignore a part of expression.
func hasComment(expression string) bool {
	var tokens scanner.Scanner
	tokens.Init(token.NewFileSet().AddFile("", -1, len(expression)), []byte(expression), nil, scanner.ScanComments)
	for {
		if _, kind, _ := tokens.Scan(); kind == token.COMMENT || kind == token.EOF {
			return kind == token.COMMENT
		}
	}
}

func (c *compiler) countTerms(count int) error {
	if c.termCount += count; c.termCount > maxTermCount {
		return series.Errorf(series.CodeTooLarge, "the expression has more than %d terms", maxTermCount)
	}
	return nil
}

func (c *compiler) compileNode(ctx context.Context, node ast.Expr) (term, error) {
	if err := c.countTerms(1); err != nil {
		return term{}, err
	}
	switch node := ast.Unparen(node).(type) {
	case *ast.BasicLit:
		if name, isName := parseStreamName(node); isName {
			return c.compileStream(ctx, name)
		}
		if value, isNumber := textformat.ParseFloat(node.Value); isNumber {
			return newConstant(value), nil
		}
	case *ast.UnaryExpr:
		if node.Op == token.SUB {
			return c.compileOperation(ctx, token.MUL, &ast.BasicLit{Kind: token.INT, Value: "-1"}, node.X)
		}
	case *ast.BinaryExpr:
		if operators[node.Op] != nil {
			return c.compileOperation(ctx, node.Op, node.X, node.Y)
		}
	case *ast.CallExpr:
		if name, isName := node.Fun.(*ast.Ident); isName && !node.Ellipsis.IsValid() {
			return c.compileCall(ctx, name.Name, node.Args)
		}
	}
	return term{}, invalidf("expected a stream name in double quotes, a number, a function call or one of + - * / at byte %d", node.Pos())
}

func parseStreamName(node ast.Expr) (name string, isName bool) {
	literal, isLiteral := node.(*ast.BasicLit)
	if !isLiteral || literal.Kind != token.STRING {
		return "", false
	}
	name, err := strconv.Unquote(literal.Value)
	return name, err == nil
}

func (c *compiler) compileStream(ctx context.Context, name string) (term, error) {
	stream, err := c.findStream(ctx, name)
	if err != nil {
		return term{}, err
	}
	return c.compileInput(ctx, stream)
}

// findStream accepts the name of a stream, or its UUID.
func (c *compiler) findStream(ctx context.Context, name string) (series.Stream, error) {
	ids := []series.StreamID{c.source.ResolveName(name).ID}
	var id series.StreamID
	if id.UnmarshalText([]byte(name)) == nil {
		ids = append(ids, id)
	}
	streams, err := c.source.Describe(ctx, ids)
	if err != nil {
		return series.Stream{}, err
	}
	for _, stream := range streams {
		if stream != nil {
			return *stream, nil
		}
	}
	return series.Stream{}, series.Errorf(series.CodeNotFound, "stream %q does not exist", name)
}

func (c *compiler) compileOperation(ctx context.Context, operator token.Token, operands ...ast.Expr) (term, error) {
	arguments, err := c.compileArguments(ctx, operator.String(), operands, false)
	if err != nil {
		return term{}, err
	}
	return buildOperation(operator, arguments)
}

func (c *compiler) compileCall(ctx context.Context, name string, nodes []ast.Expr) (term, error) {
	called, exists := functions[name]
	if !exists {
		return term{}, invalidf("function %.32q is not one of %s", name, strings.Join(slices.Sorted(maps.Keys(functions)), ", "))
	}
	if !slices.Contains(called.argumentCounts, len(nodes)) {
		return term{}, invalidf("%s has %d arguments, expected %s(%s)", name, len(nodes), name, called.usage)
	}
	arguments, err := c.compileArguments(ctx, name, nodes, called.takesPhasors)
	if err != nil {
		return term{}, err
	}
	result, err := called.build(arguments)
	if err != nil {
		return term{}, series.AsError(err).WithPrefix("%s", name)
	}
	if name == "unwrap" {
		c.quantity.unwrappers = append(c.quantity.unwrappers, result.unwrapper)
	}
	return result, nil
}

func (c *compiler) compileArguments(ctx context.Context, name string, nodes []ast.Expr, expectsPhasors bool) (_ []term, err error) {
	arguments := make([]term, len(nodes))
	for index, node := range nodes {
		if channel, isName := parseStreamName(node); isName && expectsPhasors {
			arguments[index], err = c.compileChannel(ctx, channel)
		} else {
			arguments[index], err = c.compileNode(ctx, node)
		}
		switch isPhasor := arguments[index].computePhasors != nil; {
		case err != nil:
			return nil, err
		case isPhasor && !expectsPhasors:
			return nil, invalidf("argument %d of %s is a phasor, expected its magnitude() or its angle()", index+1, name)
		case !isPhasor && expectsPhasors:
			return nil, invalidf("argument %d of %s is real, expected phasor(MAGNITUDE, ANGLE)", index+1, name)
		}
	}
	return arguments, nil
}
