# Patched trees in large clusters

A new slowdown made every controller rebuild its whole tree before it forwarded the decision. From 2,000 members on, it
now derives the schedule again only above the slow links.
