package sweep

import (
	_ "embed"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"text/template"
)

//go:embed figure.svg.tmpl
var figureTemplate string

// Geometry in pixels. The template places a chart's title and legend above its plot area.
const (
	chartsPerRow            = 3
	chartWidth, chartHeight = 400, 370
	plotWidth, plotHeight   = 310, 220
	titleHeight             = 44
)

type point struct{ X, Y float64 }

// series is a solid line with markers if IsMeasured, and else a dashed one.
type series struct {
	Label, Color string
	IsMeasured   bool
	Points       []point
}

type chart struct {
	Title, XLabel  string
	Series         []series
	isLogX, isLogY bool

	// computeLayout sets these.
	Origin         point
	XTicks, YTicks []tick
}

type figure struct {
	Title, Note   string
	Charts        []chart
	Width, Height int
}

type tick struct {
	Label  string
	Offset float64
}

// axis maps values to pixel offsets.
type axis struct {
	tickValues []float64
	isLog      bool
	length     float64
}

// newAxis covers positive values with powers of 10, or else from 0 with steps of 1, 2 or 5 times a power of 10.
func newAxis(values []float64, isLog bool, length float64) axis {
	result, highest := axis{isLog: isLog, length: length}, slices.Max(values)
	first, getNext := math.Pow(10, math.Floor(math.Log10(slices.Min(values)))), func(value float64) float64 { return value * 10 }
	if !isLog {
		const maxSteps = 8
		step := max(1, math.Pow(10, math.Floor(math.Log10(highest/maxSteps))))
		for index := 0; step*maxSteps < highest; index++ {
			step *= []float64{2, 2.5, 2}[index%3]
		}
		first, getNext = 0, func(value float64) float64 { return value + step }
	}
	result.tickValues = []float64{first, getNext(first)}
	for last := result.tickValues[1]; last < highest; result.tickValues = append(result.tickValues, last) {
		last = getNext(last)
	}
	return result
}

func (a axis) getOffset(value float64) float64 {
	low, high := a.tickValues[0], a.tickValues[len(a.tickValues)-1]
	if a.isLog {
		value, low, high = math.Log(value), math.Log(low), math.Log(high)
	}
	return math.Round((value-low)/(high-low)*a.length*10) / 10
}

func (a axis) listTicks() (ticks []tick) {
	for _, value := range a.tickValues {
		ticks = append(ticks, tick{strconv.FormatFloat(value, 'f', -1, 64), a.getOffset(value)})
	}
	return ticks
}

// computeLayout converts the points to pixels from the lower left corner. Upward is negative in SVG.
func (c *chart) computeLayout(index int) {
	c.Origin = point{float64(index % chartsPerRow * chartWidth), float64(titleHeight + index/chartsPerRow*chartHeight)}
	var xValues, yValues []float64
	for seriesIndex := range c.Series {
		line := &c.Series[seriesIndex]
		line.Points = slices.DeleteFunc(line.Points, func(p point) bool { return c.isLogY && p.Y <= 0 })
		for _, p := range line.Points {
			xValues, yValues = append(xValues, p.X), append(yValues, p.Y)
		}
	}
	xAxis, yAxis := newAxis(xValues, c.isLogX, plotWidth), newAxis(yValues, c.isLogY, -plotHeight)
	c.XTicks, c.YTicks = xAxis.listTicks(), yAxis.listTicks()
	for _, line := range c.Series {
		for pointIndex, p := range line.Points {
			line.Points[pointIndex] = point{xAxis.getOffset(p.X), yAxis.getOffset(p.Y)}
		}
	}
}

// writeFigure creates an SVG file without external references. It changes the charts.
func writeFigure(outputDirectory, name string, content figure) error {
	for index := range content.Charts {
		content.Charts[index].computeLayout(index)
	}
	content.Width, content.Height = chartsPerRow*chartWidth, titleHeight+(len(content.Charts)+chartsPerRow-1)/chartsPerRow*chartHeight
	file, err := os.Create(filepath.Join(outputDirectory, name))
	if err != nil {
		return err
	}
	functions := template.FuncMap{"plotWidth": func() int { return plotWidth }, "plotHeight": func() int { return plotHeight }, "multiply": func(a, b int) int { return a * b }}
	return errors.Join(template.Must(template.New(name).Funcs(functions).Parse(figureTemplate)).Execute(file, content), file.Close())
}
